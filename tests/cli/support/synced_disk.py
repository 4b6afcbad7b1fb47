"""What a disk would hold after a power loss."""


class Disk:
    """Follows the lines of mocks/disk_log.cpp."""

    def __init__(self):
        self.folders = set()
        self.names = set()
        self.unsynced_names = set()
        self.synced_files = set()

    def follow(self, call, path, target=None):
        if call == "write":
            self.synced_files.discard(path)
        elif call == "sync":
            self.synced_files.add(path)
            self.unsynced_names -= {name for name in self.unsynced_names if name.parent == path}
        elif call == "make" and path not in self.folders:
            self.folders.add(path)
            self.unsynced_names.add(path)
        elif call == "rename":
            for paths in (self.folders, self.names, self.unsynced_names, self.synced_files):
                moved = {each for each in paths if each.is_relative_to(path)}
                paths -= moved
                paths |= {target / each.relative_to(path) for each in moved}
            self.names.add(target)
            self.unsynced_names.add(target)

    def would_lose(self, files):
        def is_safe(file):
            synced = file in self.synced_files and file.parent in self.synced_files
            return synced and self.unsynced_names.isdisjoint((file, *file.parents))

        return [file for file in files if not is_safe(file)]
