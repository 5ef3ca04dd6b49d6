-- Builds a script's globals from the harmless parts of Lua's libraries, and from Ebb's own in Rust.
--
-- A script sees each library through a view: an empty table that looks names up in it. `views` has them all as keys.
-- Whatever calls back into a script is written here, so that its instructions count and its errors pass unchanged.
local native, views = ...
local base, strings, tables = native.base, native.string, native.table
local error, type, pairs, select = error, type, pairs, select

local function refuse_change()
  error("Attempt to modify a readonly table")
end

local hidden_metatable = {}
local function view_of(library, view)
  view = setmetatable(view or {}, { __index = library, __newindex = refuse_change, __metatable = hidden_metatable })
  views[view] = library
  return view
end
view_of({}, hidden_metatable)

-- Lua's own functions that a script gets as they are. None of them calls back into it.
local is_in_c = {}
local function pick(library, names, into)
  for name in names:gmatch("%S+") do
    into[name] = assert(library[name])
    is_in_c[library[name]] = library ~= strings and library ~= tables
  end
  return into
end

local globals = pick(_G, "_VERSION assert error getmetatable ipairs next rawequal select tonumber type", {})
local safe_string = pick(string, "byte char format len lower reverse sub upper", pick(strings, "find match rep", {}))
local safe_table = pick(table, "getn maxn", pick(tables, "concat insert remove", {}))
local safe_math = pick(math, [[abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp huge ldexp log log10 max
  min mod modf pi pow rad sin sinh sqrt tan tanh]], native.math)

-- `caught` raises a halt again. Valkey's `pcall` gives a command's error as a string.
local handle, caught, caught_from_c = base.handle, base.caught, base.caught_from_c
local raw_pcall, raw_xpcall, raw_get, raw_unpack = pcall, xpcall, rawget, unpack
local function failure(problem)
  local message = type(problem) == "table" and raw_get(problem, "err")
  return false, type(message) == "string" and message or problem
end

local function after_pcall(has_succeeded, ...)
  if has_succeeded then
    return true, ...
  end
  return failure(caught((...)))
end

local function after_pcall_of_c(work, has_succeeded, ...)
  if has_succeeded then
    return true, ...
  end
  return failure(caught_from_c(work, (...)))
end

-- Only `xpcall` takes a handler, and it passes no arguments. A function in C would name the closure in its errors.
local is_callable = { table = true, ["function"] = true }
local function bind(work, ...)
  local count, arguments = select("#", ...), { ... }
  return function()
    return work(raw_unpack(arguments, 1, count))
  end
end

-- A script pays for a bare `pcall`, and not for the instructions that give it a handler.
local waive = base.waive
function globals.pcall(...)
  local work = ...
  if is_in_c[work] or not is_callable[type(work)] then
    waive(8)
    return after_pcall_of_c(work, raw_pcall(...))
  elseif select("#", ...) == 1 then
    waive(19)
    return after_pcall(raw_xpcall(work, handle))
  end
  waive(38)
  return after_pcall(raw_xpcall(bind(...), handle))
end

-- A script can't see the stack, so its handler may run once that has unwound. Lua gives a handler its own errors too.
local HANDLER_TRIES = 20
local function after_xpcall(handler, has_succeeded, ...)
  if has_succeeded then
    return true, ...
  end
  local problem = caught((...))
  for _ = 1, type(handler) == "function" and HANDLER_TRIES or 0 do
    has_succeeded, problem = raw_xpcall(bind(handler, problem), handle)
    if has_succeeded then
      return false, problem
    end
    problem = caught(problem)
  end
  return false, "error in error handling"
end

function globals.xpcall(work, handler)
  return after_xpcall(handler, raw_xpcall(work, handle))
end

local watch_calls = base.watch_calls
for name, change in pairs({ rawset = rawset, setmetatable = setmetatable }) do
  globals[name] = function(...)
    if views[...] then
      refuse_change()
    elseif name == "setmetatable" then
      watch_calls()
    end
    return change(...)
  end
end

function globals.rawget(target, key)
  return raw_get(views[target] or target, key)
end

local raw_next = next
function globals.pairs(target)
  local library = views[target]
  if library then
    -- The iterator's state would be the library itself.
    return function(_, key)
      return raw_next(library, key)
    end
  end
  return pairs(target)
end

local raw_tostring, has_address, hide_address = tostring, { table = true, ["function"] = true }, base.hide_address
function globals.tostring(...)
  if has_address[type((...))] then
    return hide_address(..., raw_tostring(...))
  end
  return raw_tostring(...)
end

local bounds = tables.unpack
function globals.unpack(list, first, last)
  return raw_unpack(list, bounds(list, first, last))
end

-- The heap is shared with earlier scripts.
function globals.collectgarbage()
  return 0
end

local raw_sort, check_sort = table.sort, tables.sort
function safe_table.sort(list, is_before)
  check_sort(list, is_before)
  raw_sort(list, is_before and function(a, b)
    return is_before(a, b)
  end or function(a, b)
    return a < b
  end)
end

local function visit_all(visit, ...)
  for key, value in ... do
    local result = visit(key, value)
    if result ~= nil then
      return result
    end
  end
end

function safe_table.foreach(target, visit)
  return visit_all(visit, pairs(target))
end

function safe_table.foreachi(list, visit)
  return visit_all(visit, ipairs(list))
end

-- `search` gives a match's first and last place, and then its captures or else all of it. A table needs only the first.
local search, check_gmatch = strings.search, strings.gmatch
function safe_string.gmatch(...)
  local text, pattern = check_gmatch(...)
  local from = 1
  local function advance(first, last, ...)
    if first then
      from = (last < first and first or last) + 1
      return ...
    end
  end
  return function()
    return advance(search(text, pattern, from, false))
  end
end
safe_string.gfind = safe_string.gmatch

local sub, concat, gsub_with_text = string.sub, table.concat, strings.gsub
function safe_string.gsub(...)
  -- With a table or a function, it only checks the arguments.
  local text, most, pattern = gsub_with_text(...)
  if not pattern then
    return text, most
  end
  local replacement, parts, count, kept, from = select(3, ...), {}, 0, 1, 1
  local is_table = type(replacement) == "table"
  local function replace(first, last, ...)
    if not first then
      return false
    end
    local value
    if is_table then
      value = replacement[...]
    else
      value = replacement(...)
    end
    if type(value) == "string" or type(value) == "number" then
      parts[#parts + 1] = sub(text, kept, first - 1) .. value
      kept = last + 1
    elseif value then
      error("invalid replacement value (a " .. type(value) .. ")")
    end
    count, from = count + 1, (last < first and first or last) + 1
    return true
  end
  while count < most and replace(search(text, pattern, from, true, is_table)) do
  end
  return concat(parts) .. sub(text, kept), count
end

globals.string, globals.table, globals.math = view_of(safe_string), view_of(safe_table), view_of(safe_math)
globals.os = view_of({ clock = base.clock })
for _, name in ipairs({ "bit", "cjson", "cmsgpack", "redis", "struct" }) do
  globals[name] = view_of(native[name])
end
globals.server = globals.redis
globals._G = view_of(globals)

local string_metatable = getmetatable("")
string_metatable.__index, string_metatable.__metatable = safe_string, view_of({ __index = globals.string })

setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. globals.tostring(name) .. "'")
  end,
})
return globals._G, globals
