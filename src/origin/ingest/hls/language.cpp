#include "origin/ingest/hls/language.h"

#include <fmt/core.h>

namespace mixcast::ingest::hls {
namespace {

constexpr std::uint8_t kLanguageTag = 0x0a;
// MPEG-TS has the three letters of ISO 639-2, and HLS mostly the two of ISO 639-1.
constexpr std::string_view kCodes =
    " aa:aar ab:abk ae:ave af:afr ak:aka am:amh an:arg ar:ara as:asm av:ava ay:aym az:aze ba:bak be:bel"
    " bg:bul bh:bih bi:bis bm:bam bn:ben bo:bod br:bre bs:bos ca:cat ce:che ch:cha co:cos cr:cre cs:ces"
    " cu:chu cv:chv cy:cym da:dan de:deu dv:div dz:dzo ee:ewe el:ell en:eng eo:epo es:spa et:est eu:eus"
    " fa:fas ff:ful fi:fin fj:fij fo:fao fr:fra fy:fry ga:gle gd:gla gl:glg gn:grn gu:guj gv:glv ha:hau"
    " he:heb hi:hin ho:hmo hr:hrv ht:hat hu:hun hy:hye hz:her ia:ina id:ind ie:ile ig:ibo ii:iii ik:ipk"
    " io:ido is:isl it:ita iu:iku ja:jpn jv:jav ka:kat kg:kon ki:kik kj:kua kk:kaz kl:kal km:khm kn:kan"
    " ko:kor kr:kau ks:kas ku:kur kv:kom kw:cor ky:kir la:lat lb:ltz lg:lug li:lim ln:lin lo:lao lt:lit"
    " lu:lub lv:lav mg:mlg mh:mah mi:mri mk:mkd ml:mal mn:mon mr:mar ms:msa mt:mlt my:mya na:nau nb:nob"
    " nd:nde ne:nep ng:ndo nl:nld nn:nno no:nor nr:nbl nv:nav ny:nya oc:oci oj:oji om:orm or:ori os:oss"
    " pa:pan pi:pli pl:pol ps:pus pt:por qu:que rm:roh rn:run ro:ron ru:rus rw:kin sa:san sc:srd sd:snd"
    " se:sme sg:sag si:sin sk:slk sl:slv sm:smo sn:sna so:som sq:sqi sr:srp ss:ssw st:sot su:sun sv:swe"
    " sw:swa ta:tam te:tel tg:tgk th:tha ti:tir tk:tuk tl:tgl tn:tsn to:ton tr:tur ts:tso tt:tat tw:twi"
    " ty:tah ug:uig uk:ukr ur:urd uz:uzb ve:ven vi:vie vo:vol wa:wln wo:wol xh:xho yi:yid yo:yor za:zha"
    " zh:zho zu:zul";

std::string three_letters(const std::string& language) {
  std::string main = language.substr(0, language.find_first_of("-_"));
  if (main.size() != 2 && main.size() != 3) return "";
  std::ranges::transform(main, main.begin(), [](unsigned char letter) { return std::tolower(letter); });
  const std::size_t at = kCodes.find(fmt::format(" {}:", main));
  return at != std::string_view::npos ? std::string{kCodes.substr(at + 4, 3)} : main.size() == 3 ? main : "";
}

}  // namespace

void name_language(ElementaryStream& audio, const std::string& language) {
  const std::string code = three_letters(language);
  if (code.empty() || (!audio.language().empty() && audio.language() != "und")) return;
  Bytes descriptors{kLanguageTag, 4};
  std::ranges::copy(code, std::back_inserter(descriptors));
  descriptors.push_back(0);
  for (Reader reader{audio.descriptors}; reader.remaining() >= 2;) {
    const std::uint8_t tag = reader.u8();
    const ByteView body = reader.bytes(reader.u8());
    if (tag == kLanguageTag) continue;
    descriptors.insert(descriptors.end(), {tag, static_cast<std::uint8_t>(body.size())});
    descriptors.insert(descriptors.end(), body.begin(), body.end());
  }
  audio.descriptors = descriptors;
}

}  // namespace mixcast::ingest::hls
