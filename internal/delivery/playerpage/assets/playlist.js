// Reads and edits the servers' playlists. It is no general HLS parser. Times are in seconds.

const entryPattern = new RegExp([
  /^(?=#EXT-X-(?:DISCONTINUITY\n|PROGRAM-DATE-TIME:|PART:|GAP|SPARECAST-GAP)|#EXTINF:)(?<discontinuity>#EXT-X-DISCONTINUITY\n)?/.source,
  '(?<lines>', /(?:#EXT-X-PROGRAM-DATE-TIME:(?<date>.*)\n)?(?<parts>(?:#EXT-X-PART:.*\n)*)/.source,
  /(?:(?:#EXT-X-.*GAP.*\n)*#EXTINF:(?<duration>[\d.]+),.*\n(?<uri>.+)\n)?/.source, ')',
].join(''), 'gm');

/** The last entry of a playlist with parts may be open: it has no uri, and its duration grows. date is NaN if there is none. */
function parseEntry({discontinuity, lines, date, parts, duration, uri}, sequence) {
  const partDurations = Array.from(parts.matchAll(/DURATION=([\d.]+)/g), ([, seconds]) => Number(seconds));
  return {
    sequence, lines, uri, isDiscontinuity: Boolean(discontinuity), date: Date.parse(date) / 1000, partCount: partDurations.length,
    duration: uri ? Number(duration) : partDurations.reduce((sum, seconds) => sum + seconds, 0),
  };
}

/** Parses a media playlist. partHoldBack is 0 if it has no parts. */
export function parsePlaylist(text) {
  const firstSequence = Number(text.match(/#EXT-X-MEDIA-SEQUENCE:(\d+)/)[1]);
  return {
    entries: Array.from(text.matchAll(entryPattern), ({groups}, index) => parseEntry(groups, firstSequence + index)),
    isEnded: text.includes('#EXT-X-ENDLIST'),
    partHoldBack: text.includes('#EXT-X-PART-INF') ? Number(text.match(/PART-HOLD-BACK=([\d.]+)/)[1]) : 0,
    header: text.slice(0, text.indexOf('#EXT-X-MEDIA-SEQUENCE')),
    footer: text.match(/^#EXT-X-(PRELOAD-HINT|RENDITION-REPORT):.*\n/gm)?.join('') ?? '',
  };
}

/** Returns the part of a playlist from startSequence to the next discontinuity, where it ends. */
export function clipPlaylist(playlist, startSequence) {
  const nextRun = playlist.entries.find(({sequence, isDiscontinuity}) => isDiscontinuity && sequence > startSequence);
  const entries = playlist.entries.filter(({sequence}) => sequence >= startSequence && !(sequence >= nextRun?.sequence));
  return {...playlist, entries, isEnded: playlist.isEnded || nextRun !== undefined, firstSequence: entries[0]?.sequence ?? nextRun?.sequence ?? startSequence};
}

/** Returns the text of a clipped playlist, in which a player starts at startOffset. Gaps play their fallbacks. */
export function formatPlaylist({header, firstSequence, entries, isEnded, footer}, startOffset) {
  return `${header}#EXT-X-START:TIME-OFFSET=${startOffset.toFixed(3)},PRECISE=YES\n#EXT-X-MEDIA-SEQUENCE:${firstSequence}\n`
    + entries.map(({lines}) => lines.replace('#EXT-X-GAP\n', '')).join('') + (isEnded ? '#EXT-X-ENDLIST\n' : footer);
}

/** Returns the directory of a variant's playlist, which stays the same across broadcasts and recordings. */
export const getVariantID = (uri) => uri.split('/').at(-2);

/** Returns the variants of a multivariant playlist in its order, which is highest first. One without a picture has height 0. */
export function parseVariants(text) {
  return Array.from(text.matchAll(/^#EXT-X-STREAM-INF:(.*)\n(.+)\n/gm), ([lines, attributes, uri]) => {
    const [width, height] = attributes.match(/RESOLUTION=(\d+)x(\d+)/)?.slice(1).map(Number) ?? [0, 0];
    const id = getVariantID(uri);
    return {id, name: height === 0 ? 'Audio only' : attributes.match(/NAME="(.*?)"/)?.[1] ?? id, width, height, lines};
  });
}

/** Returns the date of a recording's first entry from its multivariant playlist, or NaN. */
export const parseStartDate = (text) => Date.parse(text.match(/DATA-ID="sparecast\.start",VALUE="(.*?)"/)?.[1]) / 1000;

/** Returns the directory r~ID of the recording whose variants a multivariant playlist lists, or undefined. */
export const parseRecordingDirectory = (text) => text.match(/^(?!#).*?(r~[^/]+)\//m)?.[1];
