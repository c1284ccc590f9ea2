# 252 Lanes took every file descriptor

Subject: files. Kind: bug. State: current.

Beyond a quarter of the limit, files are opened only for a moment.

**How it showed.** With a limit of 1,024 open files and 380 stripes, two deaths left each node able to serve one client, and its last lanes with no files.

**Cause.** A lane kept its three files open, and nothing counted them.

**Fix.** Lanes keep at most a quarter of the limit open. The other files stay mapped, and are opened only to grow or shrink. If that fails there is no room, and the write is refused. If the file has been removed, the lane goes on in private memory.

**Cost.** Three more system calls when such a file changes its length.

**Tests.** `lanes_keep_no_more_files_open_than_they_may`, `a_closed_file_grows_and_shrinks_and_goes_on_without_its_name`. The simulator's nodes may keep four open.
