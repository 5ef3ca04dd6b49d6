# Answers the lines that wrong/every_library.py describes, with redis-rb.
require "redis"

client = Redis.new(cluster: [ARGV[0]])
actions = {
  "incr" => ->(key) { client.incr(key) },
  "pay" => ->(key) { client.pipelined { |it| %w[pending paid].each { |value| it.set(key, value) } }.join },
  "scan" => ->(pattern) { client.scan_each(match: pattern).to_a.join(" ") },
  "count" => ->(_) { client.dbsize },
}
STDOUT.sync = true
STDIN.each_line do |line|
  action, word = line.split
  puts actions[action].call(word)
rescue StandardError => error
  puts "failed: #{error.message.inspect}"
end
