# 4434 The next `npm install` broke the package for ioredis

Subject: clients. Kind: bug. State: current.

The application could no longer find ioredis. Found by studio8-7.

## The cause

`--install-links` holds for one command, and npm then made a link of the folder.

## The fix

The guide installs an archive from `npm pack`.

## What it costs

The archive stays beside `package.json`.

## The test

`cargo xtask install` installs the package by the guide's command, and then runs a plain `npm install`, so every test of the package needs this.
