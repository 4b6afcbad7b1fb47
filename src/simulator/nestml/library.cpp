#include "simulator/nestml/library.hpp"

#include "simulator/nestml/syntax.hpp"

namespace spikemux::sim::nestml {
namespace {

std::optional<Digest> digest_before_mend(std::string_view name) {
  if (name == "aeif_psc_alpha") return 0x384adf8d11b855c7;
  if (name == "aeif_psc_exp") return 0xe477f892090b6ab7;
  return {};
}

bool has_digest(const Source& source, Digest digest) try {
  return parse(source.text, source.name).digest == digest;
} catch (const Refusal&) {  // Whoever defines the model meets that too.
  return false;
}

}  // namespace

std::span<const LibraryModel> library() {
  static constexpr LibraryModel models[] = {
#include "library_models.inc"
  };
  return models;
}

std::optional<std::string_view> library_text(std::string_view name) {
  for (const LibraryModel& each : library()) {
    if (each.name == name) return each.text;
  }
  return {};
}

bool is_earlier_library_text(const Source& source) {
  const std::optional<Digest> earlier = digest_before_mend(source.file);
  return earlier && has_digest(source, *earlier);
}

std::optional<Digest> earlier_library_digest(const Source& source) {
  const std::optional<Digest> earlier = digest_before_mend(source.file);
  return earlier && has_digest(source, parse(library_text(source.file).value(), "").digest) ? earlier
                                                                                            : std::nullopt;
}

}  // namespace spikemux::sim::nestml
