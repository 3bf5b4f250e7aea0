-- A wrk script that cycles through the paths in a file, each thread from a place of its own.
local threads = 0

function setup(thread)
  thread:set("number", threads)
  threads = threads + 1
end

local requests, at = {}, 0

function init(args)
  for path in io.lines(args[1]) do
    requests[#requests + 1] = "GET " .. path .. " HTTP/1.1\r\nHost: bench\r\n\r\n"
  end
  at = math.floor(#requests * 0.382 * number)
end

function request()
  at = at % #requests + 1
  return requests[at]
end
