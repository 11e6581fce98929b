# Summarizes a report of `sparecast bench`. The rows cover two seconds each, from the first fault on.
def round_to($digits): . * pow(10; $digits) | round / pow(10; $digits);
def get_percent(part): map(.renditions[]) | (map(part) | add) * 100 / ([(map(.published + .shed + .missed) | add), 1] | max) | round;
((.faults[0].time_seconds // 2 | floor) - 2) as $first
| [range($first; $first + 26; 2) as $second | .timeline[$second:$second + 2] | select(length > 0)] as $rows
| "\($name) violations=\(.violation_counts // {} | tojson) stall_s=\(.stall_seconds | round_to(1))"
  + " capacity=\(.capacity_share | round_to(3)) missed=\(.missed_share | round_to(4)) source_ms=\(.source_publish_ms_max)"
  + " lowest_gaps=\(.renditions["160p30"].missed) cpu_ms=\(.server_cpu_ms_per_segment | round_to(2)) rss_mb=\(.server_rss_mb_max | round)"
  + " segments=\(.source_segments) writes_per_s=\(.storage_writes_per_second | round)",
  "source_s \($rows | map((map(.source_publish_ms_max // 0) | max) / 1000 | round_to(1)) | join(" "))",
  "missed_% \($rows | map(get_percent(.missed)) | join(" "))",
  "shed_% \($rows | map(get_percent(.shed)) | join(" "))"
