# A quick edit loop

## Problem

On one core, an edit to `WritePhase` made Maven recompile 1,161 files, and took 267 s with one scenario class.

## Options

| Option | Verdict |
|---|---|
| The generated messages in their own module, and Error Prone only in `verify` | Maven would still recompile every module above the edited one. Not built. |
| The Maven daemon | Debian does not package it, and it recompiles the same files. Not built. |
| `javac` on the changed files and on the classes that refer to them | Chosen: `dev/incremental_build.py`. The mutation runner uses the same build. |

## Result

Single runs on an otherwise busy machine:

| Step | Seconds |
|---|---|
| First build | 28 |
| Compile after an edit to `WritePhase` | 1.3 |
| An edit to `Role`, and one scenario | 8.2 |
| Compile after an edit to a `.proto` file | 8 |

The loop runs no static check, so `mvn -DskipTests verify` is still needed before a commit.
