// Reads and clips the servers' media playlists. It is no general HLS parser.

const entryPattern = /(#EXT-X-DISCONTINUITY\n)?((?:#EXT-X-PROGRAM-DATE-TIME:(.*)\n)?(?:#EXT-X-.*GAP.*\n)*#EXTINF:([\d.]+),.*\n(.+)\n)/g;

/** Returns the entries, with times in seconds, and whether the playlist has ended. date is NaN if there is none. */
export function parsePlaylist(text) {
  const firstSequence = Number(text.match(/#EXT-X-MEDIA-SEQUENCE:(\d+)/)[1]);
  const entries = Array.from(text.matchAll(entryPattern), ([, discontinuity, lines, date, duration, uri], index) => (
    {sequence: firstSequence + index, isDiscontinuity: Boolean(discontinuity), lines, uri, date: Date.parse(date) / 1000, duration: Number(duration)}));
  return {entries, isEnded: text.includes('#EXT-X-ENDLIST'), header: text.slice(0, text.indexOf('#EXT-X-MEDIA-SEQUENCE'))};
}

/** Returns the part of a playlist from startSequence to the next discontinuity, where it ends. Gaps play their fallbacks. */
export function clipPlaylist({entries: allEntries, isEnded, header}, startSequence) {
  const nextRun = allEntries.find(({sequence, isDiscontinuity}) => isDiscontinuity && sequence > startSequence);
  const entries = allEntries.filter(({sequence}) => sequence >= startSequence && !(sequence >= nextRun?.sequence));
  const hasEndTag = isEnded || nextRun !== undefined;
  const firstSequence = entries[0]?.sequence ?? nextRun?.sequence ?? startSequence;
  const text = `${header}#EXT-X-MEDIA-SEQUENCE:${firstSequence}\n${entries.map(({lines}) => lines.replace('#EXT-X-GAP\n', '')).join('')}${hasEndTag ? '#EXT-X-ENDLIST\n' : ''}`;
  return {text, hasEndTag};
}
