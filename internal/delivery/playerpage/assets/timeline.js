// Relates a channel's media to the page's monotonic clock. Times and positions are in seconds.

export const segmentSeconds = 4;
/** Covers a segment, its latest deadline and its download, or else its usual listing and a server's failure. */
const baseDelaySeconds = 10.9;
/** Playback stays this far behind the latest recent download, up to maxDelaySeconds behind the broadcaster. */
const downloadMarginSeconds = 0.3;
const maxDelaySeconds = 22;
const sampleLifetimeSeconds = 120;
/** The time from the multivariant playlist to the first picture, on a slow device. */
export const startupSeconds = 0.7;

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
    return this.#samples.map(({offset}) => offset + getTime());
  }
}

export class Timeline {
  /** The newest entries in order, each with the position of its start. */
  entries = [];
  /** Whether the broadcaster's position is known, from a plausible date or from an observed listing. */
  isLocated = false;
  /** The last sequence number of the newest broadcast that is known to have ended. */
  endedSequence = -1;
  /** The broadcaster had reached each listing, so the earliest one, which is the source's, locates it. */
  #listings = new OffsetSamples();
  /** Playback could have reached each download, so the latest one limits it. */
  #downloads = new OffsetSamples();
  /** When the first playlist arrived. Its listing time is an estimate, until an observed listing clears this. */
  #estimateTime;
  #runSequence = -1;

  /** Adds a playlist that has just arrived. Returns false if it is empty, or precedes the newest discontinuity. */
  addPlaylist({entries, isEnded}) {
    const newest = entries.at(-1);
    const isFirst = this.entries.length === 0;
    const newEntries = entries.filter(({sequence}) => !(sequence <= this.entries.at(-1)?.sequence));
    newEntries.forEach((entry) => this.#appendEntry(entry));
    if (newest && isEnded) this.endedSequence = Math.max(this.endedSequence, newest.sequence);
    if (!newest || newest.sequence < Math.max(this.#runSequence, this.entries[0].sequence)) return false;
    let listingAge = 0;
    if (isFirst) {
      // The viewer's wall clock may be wrong, and dates lag after a reconnect.
      const age = Date.now() / 1000 - newest.date - newest.duration;
      this.isLocated = age >= -0.5 && age <= segmentSeconds + 0.5;
      this.#estimateTime = getTime();
      listingAge = this.isLocated ? Math.max(0, age) : 0;
    } else if (newEntries.length > 0 && getTime() - this.#estimateTime > 0.75) { // An earlier entry may only have been missing from a cache.
      this.isLocated = true;
      this.#estimateTime = undefined;
      this.#listings = new OffsetSamples();
    }
    this.#listings.add((this.findEntry(newest.sequence)?.start ?? -Infinity) + newest.duration + listingAge);
    this.entries = this.entries.filter(({sequence}) => sequence >= entries[0].sequence);
    return true;
  }

  #appendEntry(entry) {
    const missingCount = entry.sequence - 1 - (this.entries.at(-1)?.sequence ?? entry.sequence - 1);
    if (entry.isDiscontinuity || missingCount > 0) { // The broadcaster may have been away for any time.
      this.#runSequence = entry.sequence;
      this.#listings = new OffsetSamples();
      this.#downloads = new OffsetSamples();
    }
    this.entries.push({...entry, start: this.getEnd() + missingCount * segmentSeconds});
  }

  /** Adds a segment that the player was waiting for, and can play from now on. */
  addDownload(sequence) {
    const entry = this.findEntry(sequence);
    if (entry && sequence > this.#runSequence) this.#downloads.add(entry.start - downloadMarginSeconds);
  }

  findEntry(sequence) {
    return this.entries.find((entry) => entry.sequence === sequence);
  }

  getEnd() {
    const newest = this.entries.at(-1);
    return newest ? newest.start + newest.duration : 0;
  }

  getBroadcasterPosition() {
    return Math.max(...this.#listings.listPositions());
  }

  /** Returns the latest position that is safe to play now. */
  getTargetPosition() {
    const broadcaster = this.getBroadcasterPosition();
    return Math.max(broadcaster - maxDelaySeconds, Math.min(broadcaster - baseDelaySeconds, ...this.#downloads.listPositions()));
  }

  /** Returns the entry at which a new session would start to play, unless that precedes minSequence or is not listed. */
  findStart(minSequence) {
    const position = this.isLocated ? this.getTargetPosition() + startupSeconds : NaN;
    return this.entries.find(({sequence, start, duration}) => sequence >= minSequence && position >= start && position < start + duration);
  }
}
