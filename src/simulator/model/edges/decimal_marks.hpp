// 1,234 and 1.234 mean different numbers in different countries, so an edge file must show which it means.
#pragma once

#include "simulator/model/edges/edge_header.hpp"

namespace spikemux::sim {

class DecimalMarks {
 public:
  struct Doubt {
    std::uint64_t line = 0;
    std::string number;
    std::string_view reason = {};
  };

  /// Call it for each of a row's four numbers.
  void note(std::size_t column, const Number& number, std::string_view text, char separator,
            std::uint64_t line) {
    if (number.decimal_mark == ',' ? !has_decimal_comma_ : !has_decimal_point_)
      look_at(column, number, text, separator, line);
  }
  bool has_both() const { return first_comma_.line != 0 && first_point_.line != 0; }
  /// If the numbers so far were the whole file.
  std::optional<Doubt> doubt() const;

 private:
  void look_at(std::size_t column, const Number& number, std::string_view text, char separator,
               std::uint64_t line);

  Doubt first_comma_;
  Doubt first_point_;
  bool has_decimal_comma_ = false;
  bool has_decimal_point_ = false;
  // A point is the usual decimal mark, and is doubted only with a reason.
  bool leaves_commas_free_ = false;  ///< By its separator, as where the comma marks decimals.
  bool has_bare_weight_ = false;     ///< Whoever writes 800 ...
  bool has_padded_weight_ = false;   ///< ... would write 1.5, and not 1.500.
};

}  // namespace spikemux::sim
