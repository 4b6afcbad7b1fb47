// Errors say whose mistake it was, and so what can be done next.
#pragma once

#include <stdexcept>

namespace spikemux {

struct Error : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The user's input is wrong or past a limit.
struct InputError : Error {
  using Error::Error;
};

/// The application program broke a rule of the library's interface.
struct UsageError : Error {
  using Error::Error;
};

/// Bytes from a disk or a peer are not what their format allows.
struct FormatError : Error {
  using Error::Error;
};

/// A fault of a peer, the network or a disk stopped the run. It can be resumed.
struct Fault : Error {
  using Error::Error;
};

}  // namespace spikemux
