// A machine whose calendar clock is an hour behind.
#include <dlfcn.h>

#include <ctime>

extern "C" int clock_gettime(clockid_t clock_id, timespec* tp) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock_id, tp);
  if (clock_id == CLOCK_REALTIME) tp->tv_sec -= 3600;
  return result;
}
