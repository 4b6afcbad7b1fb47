// Cuts a NESTML text into lines of tokens, without its comments.
#pragma once

#include <vector>

#include "simulator/nestml/refusal.hpp"

namespace spikemux::sim::nestml {

inline constexpr std::size_t most_text_bytes = 1 << 18;

struct Token {
  enum class Kind { name, number, text, symbol, end_of_line };

  Kind kind;
  std::string_view text;  ///< A name includes its primes.
  Place place;
};

/// One statement, which may go on after a backslash or a comma, or within brackets.
struct Line {
  std::size_t indent() const { return tokens.front().place.column; }

  std::vector<Token> tokens;  ///< The last is the end of the line.
};

/// They refer to the text.
std::vector<Line> lines_of(std::string_view text, Findings& findings);

}  // namespace spikemux::sim::nestml
