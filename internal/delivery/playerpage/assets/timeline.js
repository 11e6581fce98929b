// Relates a channel's media to the page's monotonic clock. Times and positions are in seconds.

export const segmentSeconds = 4;
/** Covers a segment, its latest deadline and its download, or else its usual listing and a server's failure. */
const standardDelaySeconds = 10.9;
/** PART-HOLD-BACK counts from a variant's last part, which follows the source's by at least this much. */
const minPartLagSeconds = 0.25;
/** Playback stays this far behind the latest recent download, up to maxDelaySeconds behind the broadcaster. */
const downloadMarginSeconds = 0.3;
const maxDelaySeconds = 22;
const sampleLifetimeSeconds = 120;
/** The usual time from a media playlist to playback. The playback rate corrects the error. */
export const startupSeconds = 0.25;

export const getTime = () => performance.now() / 1000;

/** Holds recent differences between a position and the clock. */
class OffsetSamples {
  #samples = [];

  add(position) {
    const time = getTime();
    this.#samples = [...this.#samples.filter((sample) => time - sample.time < sampleLifetimeSeconds), {time, offset: position - time}];
  }

  /** Returns each sample's position, advanced to the present. */
  listPositions() {
    const time = getTime();
    return this.#samples.map(({offset}) => offset + time);
  }
}

export class Timeline {
  /** The newest entries in order, each with the position of its start. */
  entries = [];
  /** Whether the broadcaster's position is known, from parts, a plausible date or an observed listing. */
  isLocated = false;
  /** The last sequence number of the newest broadcast that is known to have ended. */
  endedSequence = -1;
  /** The first sequence number after the newest discontinuity. */
  runSequence = -1;
  /** That of the playlists that play, or 0 if they have no parts. */
  partHoldBack = 0;
  /** The broadcaster had reached each listing, so the earliest one, which is the source's, locates it. */
  #listings = new OffsetSamples();
  /** Playback could have reached each download, so the latest one limits it. */
  #downloads = new OffsetSamples();
  /** When the first playlist arrived. Its listing time is an estimate, until an observed listing clears this. */
  #estimateTime;

  /** Adds a playlist that has just arrived. Returns false if it is empty, or precedes the newest discontinuity. */
  addPlaylist({entries, isEnded, partHoldBack}) {
    const newest = entries.at(-1);
    const isFirst = this.entries.length === 0, previousEnd = this.getEnd();
    entries.forEach((entry) => this.#addEntry(entry));
    if (newest && isEnded) this.endedSequence = Math.max(this.endedSequence, newest.sequence);
    if (!newest || newest.sequence < Math.max(this.runSequence, this.entries[0].sequence)) return false;
    let listingAge = 0;
    if (isFirst) {
      // The viewer's wall clock may be wrong, and dates lag after a reconnect. A part is more exact than either.
      const age = partHoldBack ? 0 : Date.now() / 1000 - newest.date - newest.duration;
      this.isLocated = age >= -0.5 && age <= segmentSeconds + 0.5;
      this.#estimateTime = partHoldBack ? undefined : getTime();
      listingAge = this.isLocated ? Math.max(0, age) : 0;
    } else if (this.getEnd() > previousEnd && getTime() - this.#estimateTime > 0.75) { // An earlier entry may only have been missing from a cache.
      this.isLocated = true;
      this.#estimateTime = undefined;
      this.#listings = new OffsetSamples();
    }
    this.#listings.add((this.findEntry(newest.sequence)?.start ?? -Infinity) + newest.duration + listingAge);
    this.entries = this.entries.filter(({sequence}) => sequence >= entries[0].sequence);
    return true;
  }

  /** Appends an entry, or extends the open one. */
  #addEntry(entry) {
    const newest = this.entries.at(-1);
    if (entry.sequence === newest?.sequence && !newest.uri && (entry.uri || entry.duration > newest.duration)) Object.assign(newest, entry);
    if (entry.sequence <= newest?.sequence) return;
    const missingCount = newest ? entry.sequence - 1 - newest.sequence : 0;
    if (entry.isDiscontinuity || missingCount > 0) { // The broadcaster may have been away for any time.
      this.runSequence = entry.sequence;
      this.#listings = new OffsetSamples();
      this.#downloads = new OffsetSamples();
    }
    this.entries.push({...entry, start: this.getEnd() + missingCount * segmentSeconds});
  }

  /** Adds the start of a segment or part that the player was waiting for, and can play from now on. */
  addDownload(sequence, position) {
    if (sequence > this.runSequence) this.#downloads.add(position - downloadMarginSeconds);
  }

  findEntry(sequence) {
    return this.entries.find((entry) => entry.sequence === sequence);
  }

  findEntryAt(position) {
    return this.entries.find(({start, duration}) => position >= start && position < start + duration);
  }

  /** Returns the first listed entry that no discontinuity separates from entry. */
  findRunStart(entry) {
    return this.entries.findLast(({sequence, isDiscontinuity}) => isDiscontinuity && sequence <= entry.sequence) ?? this.entries[0];
  }

  getEnd() {
    const newest = this.entries.at(-1);
    return newest ? newest.start + newest.duration : 0;
  }

  /** Returns the position of a date of the newest broadcast, or NaN. */
  locateDate(date) {
    const newest = this.entries.at(-1);
    return newest?.start + date - newest?.date;
  }

  /** Returns the date of a position of the newest broadcast, or NaN. */
  computeDate(position) {
    return position - this.locateDate(0);
  }

  getBroadcasterPosition() {
    return Math.max(...this.#listings.listPositions());
  }

  /** Returns the latest position that is safe to play now. */
  getTargetPosition() {
    const broadcaster = this.getBroadcasterPosition();
    const baseDelay = this.partHoldBack ? this.partHoldBack + minPartLagSeconds : standardDelaySeconds;
    return Math.max(broadcaster - maxDelaySeconds, Math.min(broadcaster - baseDelay, ...this.#downloads.listPositions()));
  }

  /** Returns the entry at which a new session would start to play, unless that precedes minSequence or is not listed. */
  findStart(minSequence) {
    const entry = this.isLocated ? this.findEntryAt(this.getTargetPosition() + startupSeconds) : undefined;
    return entry?.sequence >= minSequence ? entry : undefined;
  }
}
