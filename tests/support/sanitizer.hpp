// For tests that a sanitizer's time or memory would spoil.
#pragma once

namespace spikemux::test {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool is_sanitized = true;
#else
constexpr bool is_sanitized = false;
#endif

}  // namespace spikemux::test
