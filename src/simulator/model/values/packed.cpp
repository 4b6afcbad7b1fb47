#include "simulator/model/values/packed.hpp"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

namespace spikemux::sim {
namespace {

constexpr std::uint8_t no_digit = 64;
constexpr std::array<std::uint8_t, 256> digit_of = [] {
  constexpr std::string_view digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  std::array<std::uint8_t, 256> all{};
  all.fill(no_digit);
  for (std::uint8_t value = 0; const char digit : digits) all[static_cast<std::uint8_t>(digit)] = value++;
  return all;
}();

/// Numbers of 8 bytes are doubles, and narrower ones unsigned. Their lowest byte comes first.
std::vector<double> unpack(const Field& field) {
  const auto refuse = [&] {
    field.refuse(
        fmt::format("{} must be packed:, a width of 1, 2, 4 or 8, a colon, and whole numbers of so "
                    "many bytes in base64, none of them nan",
                    field.key()));
  };
  std::string_view text = std::string_view(field.text()).substr(packed_prefix.size());
  const unsigned width = text.size() >= 2 && text[1] == ':' ? static_cast<unsigned>(text[0] - '0') : 0;
  if (width > sizeof(double) || !std::has_single_bit(width)) refuse();
  text.remove_prefix(2);
  while (text.ends_with('=')) text.remove_suffix(1);
  std::vector<double> numbers;
  numbers.reserve(text.size() * 3 / 4 / width);
  std::uint64_t number = 0;
  unsigned waiting = 0, waiting_bits = 0, bytes = 0;
  for (const char each : text) {
    const std::uint8_t digit = digit_of[static_cast<std::uint8_t>(each)];
    if (digit == no_digit) refuse();
    waiting = waiting << 6 | digit;
    if ((waiting_bits += 6) < 8) continue;
    waiting_bits -= 8;
    number |= std::uint64_t{waiting >> waiting_bits & 0xff} << 8 * bytes;
    if (++bytes < width) continue;
    numbers.push_back(width == sizeof(double) ? std::bit_cast<double>(number) : static_cast<double>(number));
    if (std::isnan(numbers.back())) refuse();
    number = bytes = 0;
  }
  if (bytes != 0) refuse();
  return numbers;
}

}  // namespace

std::vector<double> read_long_array(const Field& field) {
  if (is_packed(field.node())) return unpack(field);
  std::vector<double> numbers;
  for (const Field& each : field.node().is_array() ? field.elements() : std::vector{field})
    numbers.push_back(each.number_or(std::numeric_limits<double>::infinity()));
  return numbers;
}

}  // namespace spikemux::sim
