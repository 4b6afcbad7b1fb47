// What libraries need that stand in for the system's calls on files.
#pragma once

#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <string>

template <class Function>
Function* systems(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

/// A test's settings are links, so that they can be read without the calls that are replaced.
inline std::string target_of(const std::string& link) {
  std::array<char, 4096> text{};
  return readlink(link.c_str(), text.data(), text.size() - 1) > 0 ? text.data() : "";
}

inline std::string path_of(int descriptor) {
  return target_of("/proc/self/fd/" + std::to_string(descriptor));
}
