// Makes every listing of a folder take 50 ms, like a busy server of a network file system.
#include <dirent.h>

#include "interpose.hpp"

extern "C" DIR* fdopendir(int fd) {
  usleep(50'000);
  return systems<DIR*(int)>("fdopendir")(fd);
}
