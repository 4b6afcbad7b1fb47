// A machine with $MOCK_MEMORY bytes of memory.
#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>

extern "C" long sysconf(int name) noexcept {
  static const auto real = reinterpret_cast<decltype(&sysconf)>(dlsym(RTLD_NEXT, "sysconf"));
  const char* bytes = std::getenv("MOCK_MEMORY");
  return name == _SC_PHYS_PAGES && bytes != nullptr ? std::atol(bytes) / real(_SC_PAGESIZE) : real(name);
}
