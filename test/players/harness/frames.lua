-- Makes mpv print the timestamp and the height of each frame that it shows.
mp.observe_property("time-pos", "number", function(_, position)
  local height = mp.get_property_number("video-out-params/h")
  if position and height and not mp.get_property_bool("core-idle") then
    print(string.format("frame %.3f %d", position, height))
  end
end)
