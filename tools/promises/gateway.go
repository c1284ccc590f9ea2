package main

// Episodes in which the game's libraries use a gateway.

import (
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
)

const gatewayAddress = "127.0.0.1:6379"

// Where the check's own clients find a gateway, from any of their addresses.
const openGatewayAddress = operatorIP + ":6380"

func (r *run) addGateway(address string, flags ...string) {
	r.gateway = &machine{name: "gateway", ip: address, words: append([]string{r.binary, "gateway", "--threads", "2",
		"--listen", address, "--at", strings.Join(r.firstNodes(), ",")}, flags...)}
	if host := r.hosts[len(r.hosts)-1]; strings.HasPrefix(address, host.ip) {
		r.gateway.wrapper = []string{"nsenter", "--net=/run/netns/" + host.name}
	}
	shell("", "ip", "netns", "attach", r.gateway.name, fmt.Sprint(os.Getpid()))
	r.startGateway()
}

func (r *run) openGateway() { r.addGateway(r.rec.Nodes[r.gatewayNode()], "--insecure") }

// withGateway plays an episode while the game runs through a gateway on the clients' machine.
func withGateway(episode func(*run)) func(*run) {
	return func(r *run) {
		r.addGateway(gatewayAddress)
		withGame(atGateway, episode)(r)
		r.gateway.kill()
	}
}

func (r *run) startGateway() {
	r.start(r.gateway)
	for deadline := now() + 30*second; ; sleep(0.05) {
		conn, err := net.Dial("tcp", r.gateway.ip)
		if err == nil {
			conn.Close()
			return
		}
		must(now() < deadline, "the gateway did not start: %v", err)
	}
}

// gatewayFaults stops, kills and pauses the gateway amid writes.
func (r *run) gatewayFaults() {
	r.rec.tested("P55", "P56")
	faults := []struct {
		class Class
		what  string
		play  func()
	}{
		{stopped, "the gateway is restarted", func() { r.gateway.end(syscall.SIGTERM) }},
		{away, "the gateway is killed", r.gateway.kill},
		{away, "the gateway is paused", func() {
			r.gateway.signal(syscall.SIGSTOP)
			// The longer pause outlasts the guide's timeout.
			sleep(oneOf(r.rng, 0.7, 6))
			r.gateway.signal(syscall.SIGCONT)
		}},
	}
	for end := now() + faultTime; now() < end; {
		for _, fault := range shuffled(r.rng, faults) {
			r.game.startRush(nil, 0.3)
			sleep(0.1)
			endFault := r.begin(fault.class, fault.what)
			fault.play()
			r.startGateway()
			endFault()
			sleep(1)
		}
	}
}
