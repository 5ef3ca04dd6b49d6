<?php
// Answers the lines that wrong/every_library.py describes, with phpredis or Predis.
$url = parse_url($argv[2]);
$seed = "{$url['host']}:{$url['port']}";
if ($argv[1] == 'phpredis') {
    $connect = fn() => new RedisCluster(null, [$seed], 0, 0, false, $url['pass']);
    $client = $connect();
    $nodes = fn() => $GLOBALS['client']->_masters();
    // It has no pipelines in a cluster.
    $pay = fn($key) => $GLOBALS['client']->set($key, 'pending') && $GLOBALS['client']->set($key, 'paid');
    $count = fn($node) => $GLOBALS['client']->dbSize($node);
    $scan = function ($node, $pattern) {
        do {
            yield from $GLOBALS['client']->scan($cursor, $node, $pattern) ?: [];
        } while ($cursor);
    };
} else {
    // Predis 1 is older than PHP 8.
    error_reporting(E_ALL & ~E_DEPRECATED);
    require 'Predis/autoload.php';
    $client = new Predis\Client(["tcp://$seed"], ['cluster' => 'redis', 'parameters' => ['password' => $url['pass']]]);
    $nodes = fn() => array_values(iterator_to_array($client));
    $pay = fn($key) => implode($client->pipeline()->set($key, 'pending')->set($key, 'paid')->execute());
    $count = fn($node) => $node->dbsize();
    $scan = fn($node, $pattern) => new Predis\Collection\Iterator\Keyspace($node, $pattern);
}
while ($line = fgets(STDIN)) {
    [$action, $word] = explode(' ', trim($line));
    $keys = fn($node) => iterator_to_array($scan($node, $word), false);
    try {
        $answer = match ($action) {
            'incr' => $client->incr($word),
            'pay' => $pay($word),
            'scan' => implode(' ', array_merge(...array_map($keys, $nodes()))),
            'count' => array_sum(array_map($count, $nodes())),
        };
        echo $answer === false ? "failed: {$client->getLastError()}" : $answer, "\n";
    } catch (Exception $error) {
        echo "failed: {$error->getMessage()}\n";
        try {
            // phpredis loads no new map by itself.
            $client = isset($connect) ? $connect() : $client;
        } catch (RedisClusterException) {
        }
    }
}
