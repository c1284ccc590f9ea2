apiVersion: v2
name: stripewell
description: An in-memory key-value store that survives crashes with parity across servers
type: application
version: 0.4.0
appVersion: 0.4.0
