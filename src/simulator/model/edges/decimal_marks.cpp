#include "simulator/model/edges/decimal_marks.hpp"

namespace spikemux::sim {
namespace {

/// Whether the mark could just as well group thousands, as in 1,234.
bool may_group_thousands(std::string_view number) {
  constexpr std::string_view signs = "0123456789,.";
  number.remove_prefix(number.find_first_of(signs));
  const std::size_t mark = number.find_first_of(",.");
  return mark >= 1 && mark <= 3 && number.size() == mark + 4 && number.front() != '0' &&
         number.find_first_not_of(signs) == std::string_view::npos;
}

}  // namespace

void DecimalMarks::look_at(std::size_t column, const Number& number, std::string_view text, char separator,
                           std::uint64_t line) {
  if (number.decimal_mark == 0) {
    has_bare_weight_ |= column == weight_column;
    return;
  }
  if (Doubt& first = number.decimal_mark == ',' ? first_comma_ : first_point_; first.line == 0)
    first = {line, std::string(text)};
  if (number.decimal_mark == ',') {
    has_decimal_comma_ = !may_group_thousands(text);
    return;
  }
  has_decimal_point_ = column == delay_column || !may_group_thousands(text);  // No delay takes seconds.
  leaves_commas_free_ |= separator == ';' || separator == '\t';
  has_padded_weight_ |= column == weight_column && text.ends_with('0');
}

std::optional<DecimalMarks::Doubt> DecimalMarks::doubt() const {
  const auto of = [](const Doubt& first, std::string_view reason) {
    return Doubt{first.line, first.number, reason};
  };
  if (has_both()) return of(first_comma_, "other numbers in the file have a point");
  if (first_comma_.line != 0 && !has_decimal_comma_)
    return of(first_comma_, "its comma may mark decimals or thousands");
  if (!has_decimal_point_ && (leaves_commas_free_ || (has_bare_weight_ && has_padded_weight_)))
    return of(first_point_, "its point may mark thousands, or decimals, which a further 0 would show");
  return {};
}

}  // namespace spikemux::sim
