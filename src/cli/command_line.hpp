// Reads the command line and calls the command.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <string>

#include "spikemux/errors.hpp"

namespace spikemux::cli {

/// Returns the exit status.
int run_command_line(int count, char** words);

/// CLI11 would read 010 as octal, and let -1 wrap.
template <class Whole>
Whole whole_number(const char* option, const std::string& text) {
  Whole number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc() && end == text.data() + text.size()) return number;
  throw InputError(fmt::format("{} must be a whole number from 0, not '{}'", option, text));
}

}  // namespace spikemux::cli
