// Answers the lines that wrong/every_library.py describes, with redisc, the cluster client for redigo.
package main

import (
	"fmt"
	"net/url"
	"os"
	"strings"

	"github.com/gomodule/redigo/redis"
	"github.com/mna/redisc"
)

func answer(connection redis.Conn, action, word string) (any, error) {
	defer connection.Close()
	switch action {
	case "incr":
		return connection.Do("INCR", word)
	case "pay":
		connection.Send("SET", word, "pending")
		return connection.Do("SET", word, "paid")
	}
	// It has no call for every node, so these go to a random one.
	if err := redisc.BindConn(connection); err != nil {
		return nil, err
	}
	if action == "count" {
		return connection.Do("DBSIZE")
	}
	var found, keys []string
	for cursor := "0"; ; {
		page, err := redis.Values(connection.Do("SCAN", cursor, "MATCH", word))
		if err == nil {
			_, err = redis.Scan(page, &cursor, &keys)
		}
		if found = append(found, keys...); err != nil || cursor == "0" {
			return strings.Join(found, " "), err
		}
	}
}

func main() {
	seed, _ := url.Parse(os.Args[1])
	password, _ := seed.User.Password()
	connect := func() *redisc.Cluster {
		cluster := &redisc.Cluster{StartupNodes: []string{seed.Host}, DialOptions: []redis.DialOption{redis.DialPassword(password)}}
		if err := cluster.Refresh(); err != nil {
			panic(err)
		}
		return cluster
	}
	cluster := connect()
	for {
		var action, word string
		if _, err := fmt.Scanln(&action, &word); err != nil {
			return
		}
		if reply, err := answer(cluster.Get(), action, word); err != nil {
			fmt.Println("failed:", err)
			// It forgets the address that it was given, and asks no standby for a map.
			cluster = connect()
		} else {
			fmt.Println(reply)
		}
	}
}
