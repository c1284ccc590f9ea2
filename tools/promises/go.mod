module promises

go 1.22
