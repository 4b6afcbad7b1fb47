// Tells which text a branch's file is an edited copy of.
//
// A run has two: the user's file, and model.toml with the values of --set. If a file has the value from
// before a --set, the user has left it alone in the first, or has set it back in the second. No value shows
// which. So model.toml has a key that marks it, and that its copies keep.
#pragma once

#include <toml++/toml.h>

namespace spikemux::sim {

inline constexpr std::string_view copy_mark_key = "copy_id";

/// The mark depends on the rest of the document alone.
void mark_copy(toml::table& document);

enum class EditedText : std::uint8_t { given, ran, unknown };

/// `given` and `ran` are the origin's two texts.
EditedText text_edited_in(const toml::table& file, const toml::table& given, const toml::table& ran);

}  // namespace spikemux::sim
